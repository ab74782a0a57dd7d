// Chat templates, and the parsing of replies. llama.cpp has no C interface for either.
#include <algorithm>

#include "result.h"
#include "session.h"

namespace {

common_chat_templates_inputs inputs_of(bg_model &model, const common_json &options, const common_json &messages) {
    common_chat_templates_inputs in;
    in.messages = common_chat_msgs_parse_oaicompat(messages);
    in.reasoning_format = COMMON_REASONING_FORMAT_DEEPSEEK;  // reasoning comes apart from the text
    in.enable_thinking = !options.value("NoThinking", false) && common_chat_templates_support_enable_thinking(model.chats());
    if (options.contains("Tools")) {
        in.tools = common_chat_tools_parse_oaicompat(options.at("Tools"));
        in.tool_choice = common_chat_tool_choice_parse_oaicompat(options.at("ToolChoice").get<std::string>());
        in.parallel_tool_calls = options.value("ParallelCalls", false) && common_chat_templates_get_caps(model.chats()).value("supports_parallel_tool_calls", false);
    }
    if (options.contains("Schema")) in.json_schema = options.at("Schema").dump();
    if (options.contains("Variables"))
        for (const auto &item : options.at("Variables").items()) in.chat_template_kwargs[item.key()] = item.value().dump();
    return in;
}

void mark_all(const Specials &specials, common_chat_templates_inputs &in) {
    for (auto &message : in.messages) {
        for (auto *text : {&message.role, &message.content, &message.reasoning_content, &message.tool_name, &message.tool_call_id}) specials.mark(*text);
        for (auto &call : message.tool_calls) specials.mark(call.id), specials.mark(call.name), specials.mark_json(call.arguments);
    }
    for (auto &tool : in.tools) specials.mark(tool.name), specials.mark(tool.description), specials.mark_json(tool.parameters);
    for (auto &[name, value] : in.chat_template_kwargs) specials.mark_json(value);
    specials.mark_json(in.json_schema);
}

llama_tokens encode_chat(bg_model &model, common_chat_templates_inputs in) {
    mark_all(*model.specials, in);
    // The template may have joined or edited the client's strings into a spelling.
    common_chat_prompt prompt;
    for (auto &part : common_chat_templates_apply(model.chats(), in).prompt.parts) prompt.append(part.text, part.is_input);
    for (auto &part : prompt.parts)
        if (part.is_input) model.specials->mark(part.text);
    return model.specials->tokenize(prompt.str());
}

}  // namespace

common_chat_session reply_session(bg_model &model, const common_json &options) {
    return {model.chats(), model.vocab, inputs_of(model, options, common_json::parse(R"([{"role": "user", "content": "Hello"}])"))};
}

bg_result bg_encode_chat(bg_model *model, const char *options, const char *messages) {
    return guarded([&] { return bytes_of(encode_chat(*model, inputs_of(*model, common_json::parse(options), common_json::parse(messages)))); });
}

// llama.cpp parses the whole reply again for each token. bg_parser passes on what has been added.
struct bg_parser {
    enum Kind : uint32_t { text, reasoning, call, arguments, end };  // as model.DeltaKind

    bg_parser(bg_model &model, const common_json &options)
        : vocab(model.vocab), session(reply_session(model, options)), one_call(!options.value("ParallelCalls", false)) {
        session.apply_sampling(sampling);
    }

    std::string parse(int64_t token) {
        deltas.clear();
        if (ended) return deltas;
        try {
            if (token < 0) {
                tell(session.finish());
            } else {
                common_chat_input input;
                input.append(common_token_to_piece(vocab, token, sampling.preserved_tokens.count(token)), token);
                unparsed += input.text;
                tell(session.feed(input));
            }
            unparsed.clear();
        } catch (const std::exception &) {
            // The reply is not in the template's format. What cannot be read by its end is given as text.
            if (token < 0) add(text, unparsed);
        }
        return deltas;
    }

    // is_idle reports that the template has no marks to look for in a reply.
    bool is_idle() const { return session.thinking_end_tags().empty() && sampling.preserved_tokens.empty(); }

private:
    void add(Kind kind, const std::string &bytes) {
        if (!bytes.empty() || kind == end) deltas += bytes_of(std::vector<uint32_t>{kind, uint32_t(bytes.size())}) + bytes;
    }

    void extend(Kind kind, std::string &said, const std::string &now) {
        if (now.size() > said.size() && now.compare(0, said.size(), said) == 0) add(kind, now.substr(said.size())), said = now;
    }

    void tell(const common_chat_msg &now) {
        extend(reasoning, told.reasoning_content, now.reasoning_content);
        extend(text, told.content, now.content);
        for (size_t i = std::max<size_t>(told.tool_calls.size(), 1) - 1; i < now.tool_calls.size() && !now.tool_calls[i].name.empty(); i++) {
            if (i > 0 && one_call) {  // which not all of llama.cpp's grammars see to
                ended = true;
                return add(end, "");
            }
            if (i == told.tool_calls.size()) told.tool_calls.emplace_back(), add(call, now.tool_calls[i].name);
            extend(arguments, told.tool_calls[i].arguments, now.tool_calls[i].arguments);
        }
    }

    const llama_vocab *vocab;
    common_chat_session session;
    common_params_sampling sampling;
    const bool one_call;
    bool ended = false;
    common_chat_msg told;
    std::string deltas, unparsed;
};

bg_result bg_new_parser(bg_model *model, const char *text, bg_parser **parser) {
    return guarded([&] {
        auto options = common_json::parse(text);
        auto made = std::make_unique<bg_parser>(*model, options);
        bool plain = !options.contains("Tools") && !options.contains("Schema") && made->is_idle();
        *parser = plain ? nullptr : made.release();
    });
}

bg_result bg_parse(bg_parser *parser, int64_t token) {
    return guarded([&] { return parser->parse(token); });
}

void bg_free_parser(bg_parser *parser) { delete parser; }
