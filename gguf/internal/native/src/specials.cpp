#include "specials.h"

#include <json.h>

#include <algorithm>

namespace {

const std::string the_mark = "\uFDD0\uFDEF";  // Unicode keeps these two for a program's own use

}  // namespace

Specials::Specials(const llama_vocab *vocab) : vocab(vocab) {
    for (llama_token token = 0; token < llama_vocab_n_tokens(vocab); token++) {
        std::string_view text = llama_vocab_get_text(vocab, token);
        if (is_special(token) && text.size() > 1) spellings.insert(text), lengths.insert(text.size()), first_bytes.set(uint8_t(text[0]));
    }
}

bool Specials::is_special(llama_token token) const { return llama_vocab_get_attr(vocab, token) & (LLAMA_TOKEN_ATTR_CONTROL | LLAMA_TOKEN_ATTR_UNKNOWN); }

bool Specials::spelt_at(const std::string &text, size_t at) const {
    return first_bytes[uint8_t(text[at])] &&
           std::any_of(lengths.begin(), lengths.end(), [&](size_t length) { return spellings.count(std::string_view(text).substr(at, length)); });
}

void Specials::mark(std::string &text) const {
    std::string marked;
    for (size_t at = 0; at < text.size();) {
        const bool spelt = spelt_at(text, at);
        do marked += text[at++];
        while (at < text.size() && (text[at] & 0xc0) == 0x80);  // the rest of a character
        if (spelt) marked += the_mark;
    }
    text = std::move(marked);
}

void Specials::mark_json(std::string &text) const {
    auto value = common_json::parse_no_throw(text);
    std::string plain = value.is_discarded() ? text : value.dump();
    const size_t size = plain.size();
    if (mark(plain); plain.size() > size) text = plain;
}

llama_tokens Specials::tokenize(const std::string &prompt) const {
    const llama_tokens whole = common_tokenize(vocab, prompt, true, true);
    if (prompt.find(the_mark) == std::string::npos) return whole;

    llama_tokens tokens;
    size_t at = 0;
    auto add_text_up_to = [&](size_t end) {
        std::string text = prompt.substr(at, end - at);
        string_replace_all(text, the_mark, "");
        for (llama_token token : common_tokenize(vocab, text, false, false)) tokens.push_back(token);
    };
    if (llama_vocab_get_add_bos(vocab)) tokens.push_back(whole[0]);
    for (size_t i = tokens.size(); i < whole.size(); i++) {
        std::string_view spelling = llama_vocab_get_text(vocab, whole[i]);
        const size_t found = llama_vocab_is_control(vocab, whole[i]) ? prompt.find(spelling, at) : std::string::npos;
        if (found == std::string::npos) continue;
        add_text_up_to(found), tokens.push_back(whole[i]);
        at = found + spelling.size();
    }
    add_text_up_to(prompt.size());
    return tokens;
}
