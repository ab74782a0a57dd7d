// bg_model is a GGUF model in llama.cpp. Its files are mapped, and only what is used is ever read.
#pragma once
#include <chat.h>
#include <ggml-cpp.h>
#include <llama-cpp.h>

#include <optional>

#include "cache.h"
#include "mapping.h"
#include "specials.h"

struct bg_model {
    bg_model(const std::vector<std::string> &paths, const std::string &chat_template);

    // new_context returns a context with llama.cpp's flash attention, over one cache for all sequences.
    llama_context_ptr new_context(llama_context_params params) const;
    // chats throws if the model has no chat template that works.
    const common_chat_templates *chats();

    std::vector<Mapping> files;
    std::vector<ggml_backend_buffer_ptr> buffers;
    llama_model_ptr llama;
    const llama_vocab *vocab;
    std::optional<Specials> specials;  // if it has a tokenizer
    int width, vocabulary, positions;
    std::vector<LayerShape> layers;

private:
    void map_weights(const std::vector<std::string> &paths);

    std::string chat_template;
    common_chat_templates_ptr templates;
    std::mutex templates_mutex;
};

// llama_errors returns what llama.cpp has logged as errors on this thread, and forgets it.
std::string llama_errors();

void add_row(llama_batch_ext *batch, llama_seq_id sequence, llama_pos position, llama_token token, bool wants_logits);
