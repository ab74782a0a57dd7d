// Specials lets a chat template spell special tokens, and keeps a client's text from doing so.
//
// llama.cpp tracks which parts of a prompt are the client's, but loses track in filters such as tojson.
// So a mark goes into each spelling before the template runs, and comes out after the special tokens are found.
#pragma once
#include <common.h>

#include <bitset>
#include <set>
#include <unordered_set>

class Specials {
public:
    explicit Specials(const llama_vocab *vocab);

    void mark(std::string &text) const;
    // mark_json also finds spellings that are written with escapes.
    void mark_json(std::string &text) const;
    llama_tokens tokenize(const std::string &prompt) const;

private:
    bool is_special(llama_token token) const;
    bool spelt_at(const std::string &text, size_t at) const;

    const llama_vocab *vocab;
    std::unordered_set<std::string_view> spellings;
    std::set<size_t> lengths;
    std::bitset<256> first_bytes;
};
