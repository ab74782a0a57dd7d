// A request's options, as package native writes them, turned into llama.cpp's chat session.
#pragma once
#include "model.h"

// reply_session returns the parser and the grammar of a reply. Stages and parsers never see a chat's
// messages, so it is made for a chat of one short message.
common_chat_session reply_session(bg_model &model, const common_json &options);
