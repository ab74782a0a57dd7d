// The C interface between Go and the C++ in src/.
//
// A function that returns bg_result catches every exception. On failure its data is the message.
// The caller frees the data.
#pragma once
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct bg_model bg_model;
typedef struct bg_stage bg_stage;
typedef struct bg_state bg_state;
typedef struct bg_parser bg_parser;

typedef struct {
    char *data;
    size_t size;
    bool failed;
} bg_result;

// paths holds the model's files, each ended by a zero byte. An empty chat_template means the model's own.
bg_result bg_open(const char *paths, size_t size, const char *chat_template, bg_model **model);
void bg_close(bg_model *model);
bg_result bg_describe(bg_model *model);  // JSON
bg_result bg_piece(bg_model *model, uint32_t token, bool special);

bg_result bg_encode(bg_model *model, const char *text, size_t size);  // u32 tokens
bg_result bg_encode_chat(bg_model *model, const char *options, const char *messages);
bg_result bg_check(bg_model *model, const char *options);

// It leaves parser null if the reply is plain text.
bg_result bg_new_parser(bg_model *model, const char *options, bg_parser **parser);
// It returns a u32 kind, a u32 length and the text for each delta. A negative token ends the reply.
bg_result bg_parse(bg_parser *parser, int64_t token);
void bg_free_parser(bg_parser *parser);

typedef enum { BG_BEST_KERNELS, BG_AVX2_KERNELS } bg_kernels;

// A stage has the layers from first up to end.
bg_result bg_load(bg_model *model, int first, int end, bg_kernels kernels, int threads, bg_stage **stage);
void bg_set_threads(bg_stage *stage, int threads);
void bg_free_stage(bg_stage *stage);

bg_result bg_new_state(bg_stage *stage, const char *options, bg_state **state);
// It gives a new state the first positions of another, in whole pages, whose memory they then share.
bg_result bg_share(bg_state *state, const bg_state *source, int count);
bg_result bg_export(bg_state *state, uint8_t *dst, size_t stride, int from, int count);
bg_result bg_import(bg_state *state, const uint8_t *src, size_t stride, int count);
void bg_truncate(bg_state *state, int length);
void bg_free_state(bg_state *state);

#define BG_MAX_STEPS 128
#define BG_MAX_POSITIONS 256
#define BG_PAGE_POSITIONS 32

typedef struct {
    uint32_t token;
    float value;
} bg_logprob;

typedef struct {
    bg_state *state;
    int position, count, prompt_length;
    // So many of the last positions are guesses. The last stage samples no further than the first that is wrong.
    int drafts;
    // A position's input is its token, and after the first stage the residual stream too. So is its
    // output, but the last stage's is the next token alone.
    const uint8_t *in;
    uint8_t *out;
    // If set, it gets logprob_count for each position: the chosen token, and then the likeliest.
    bg_logprob *logprobs;
    int logprob_count;
    // If set, it gets the logits of the step's last position.
    float *logits;
    // failure is set if this step alone is bad.
    bg_result failure;
} bg_step;

bg_result bg_run(bg_stage *stage, bg_step *steps, int count);

// It returns the logits after the tokens, from llama.cpp alone, with its own kernels and cache.
bg_result bg_reference(bg_model *model, const uint32_t *tokens, int count);

#ifdef __cplusplus
}
#endif
