// How errors and bytes cross into Go.
#pragma once
#include <cstdlib>
#include <cstring>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <vector>

#include "native.h"

inline void require(bool ok, const char *otherwise) {
    if (!ok) throw std::runtime_error(otherwise);
}

inline bg_result result_of(const std::string &bytes, bool failed) {
    char *data = bytes.empty() ? nullptr : static_cast<char *>(malloc(bytes.size()));
    if (data) memcpy(data, bytes.data(), bytes.size());
    return {data, data ? bytes.size() : 0, failed || (!data && !bytes.empty())};
}

template <class T>
std::string bytes_of(const std::vector<T> &values) {
    return std::string(reinterpret_cast<const char *>(values.data()), values.size() * sizeof(T));
}

// guarded returns the string that f returns, if any, or the message of what it throws.
template <class F>
bg_result guarded(const F &f) {
    try {
        if constexpr (std::is_void_v<decltype(f())>) {
            f();
            return {};
        } else {
            return result_of(f(), false);
        }
    } catch (const std::exception &e) {
        return result_of(e.what(), true);
    }
}
