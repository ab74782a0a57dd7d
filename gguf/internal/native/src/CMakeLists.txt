# Builds an unmodified llama.cpp, found at LLAMA_CPP, and this folder, as static libraries in lib/.
cmake_minimum_required(VERSION 3.18)
project(baton-native C CXX)
if(NOT CMAKE_SYSTEM_NAME STREQUAL Linux OR NOT CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  message(FATAL_ERROR "baton-gguf needs Linux on x86-64")
endif()

set(CMAKE_BUILD_TYPE Release)
set(CMAKE_CXX_STANDARD 17)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_ARCHIVE_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)
# Most of llama.cpp is not in an inner loop, and compiles far sooner at -O1. No compiler may fuse a
# multiplication with an addition by itself, since that would change the result's bits.
set(CMAKE_C_FLAGS_RELEASE "-O3 -DNDEBUG -ffp-contract=off")
set(CMAKE_CXX_FLAGS_RELEASE "-O1 -DNDEBUG -ffp-contract=off")

# ggml gets one instruction set on every machine, so that all compute the same bits.
foreach(name GGML_SSE42 GGML_AVX GGML_AVX2 GGML_BMI2 GGML_FMA GGML_F16C)
  set(${name} ON CACHE BOOL "" FORCE)
endforeach()
foreach(name BUILD_SHARED_LIBS GGML_NATIVE GGML_OPENMP GGML_LLAMAFILE GGML_CPU_REPACK GGML_CCACHE LLAMA_OPENSSL LLAMA_SUBPROCESS)
  set(${name} OFF CACHE BOOL "" FORCE)
endforeach()
set(LLAMA_BUILD_COMMON ON CACHE BOOL "" FORCE)
set(GIT_EXECUTABLE false CACHE STRING "" FORCE) # its source is no checkout
add_subdirectory(${LLAMA_CPP} llama.cpp EXCLUDE_FROM_ALL)
target_compile_options(ggml-cpu PRIVATE -O3)
target_compile_options(ggml-base PRIVATE -O2)

# Of the common library, only chats and grammars are used.
get_target_property(sources llama-common SOURCES)
list(FILTER sources EXCLUDE REGEX "^(arg|console|debug|download|hf-cache|imatrix-loader|preset|subproc)\\.cpp$")
set_target_properties(llama-common PROPERTIES SOURCES "${sources}" LINK_LIBRARIES "llama;llama-common-base;vendor::nlohmann;vendor::sheredom"
  INTERFACE_LINK_LIBRARIES "llama;llama-common-base;vendor::nlohmann")

# The kernels are compiled once for each instruction set.
set(avx2_flags)
set(avx512_flags -mavx512f -mavx512bw -mavx512vl -mavx512dq -mavx512vnni)
foreach(isa avx2 avx512)
  add_library(${isa} OBJECT kernel_products.cpp kernel_attention.cpp)
  target_compile_definitions(${isa} PRIVATE ISA=${isa})
  target_compile_options(${isa} PRIVATE -O3 -march=x86-64-v3 -Wall -Wextra ${${isa}_flags})
  target_include_directories(${isa} SYSTEM PRIVATE ${LLAMA_CPP}/ggml/include ${LLAMA_CPP}/ggml/src)
endforeach()

add_library(baton-native STATIC cache.cpp chat.cpp graph.cpp matrix.cpp model.cpp pool.cpp sampler.cpp specials.cpp stage.cpp)
target_compile_options(baton-native PRIVATE -O2 -march=x86-64-v3 -Wall -Wextra)
target_include_directories(baton-native PRIVATE ..)
target_include_directories(baton-native SYSTEM PRIVATE ${LLAMA_CPP}/src ${LLAMA_CPP}/ggml/src ${LLAMA_CPP}/common)
target_link_libraries(baton-native PRIVATE avx2 avx512 llama-common)
