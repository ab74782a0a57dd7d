// Mapping is a file or fresh memory, mapped until it is destroyed. No page is touched before it is used.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <memory>
#include <string>
#include <system_error>

struct Unmap {
    size_t size;
    void operator()(uint8_t *data) const { munmap(data, size); }
};

using Mapping = std::unique_ptr<uint8_t[], Unmap>;

inline Mapping map_memory(size_t size) {
    void *data = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (data == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "no memory for the weights");
    madvise(data, size, MADV_HUGEPAGE);  // only advice
    return Mapping(static_cast<uint8_t *>(data), {size});
}

inline Mapping map_file(const std::string &path) {
    int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    size_t size = file < 0 ? 0 : lseek(file, 0, SEEK_END);
    void *data = file < 0 ? MAP_FAILED : mmap(nullptr, size, PROT_READ, MAP_SHARED, file, 0);
    int error = errno;
    if (file >= 0) close(file);
    if (data == MAP_FAILED) throw std::system_error(error, std::generic_category(), path);
    return Mapping(static_cast<uint8_t *>(data), {size});
}

// release_file_pages takes a part of a mapped file out of the process's memory. It can still be read.
inline void release_file_pages(const void *data, size_t size) {
    uintptr_t begin = reinterpret_cast<uintptr_t>(data), before = begin % getpagesize();
    madvise(reinterpret_cast<void *>(begin - before), before + size, MADV_DONTNEED);
}
