// This is the only file that looks inside llama.cpp's model, whose header is not a public one.
#include "model.h"

#include <llama-model.h>
#include <log.h>

#include <utility>

#include "result.h"

namespace {

thread_local std::string logged;

void start_llama() {
    // With this, the shape of a graph would depend on how its rows fall into sequences, and few could be used twice.
    setenv("LLAMA_KV_ROWS_DISABLE", "1", 1);
    llama_log_set([](ggml_log_level level, const char *text, void *) {
        if (level == GGML_LOG_LEVEL_ERROR && logged.size() < 1000) logged += text;
    }, nullptr);
    common_log_set_verbosity_thold(-1);  // it would print clients' text
    llama_backend_init();
}

// llama.cpp reads the whole file when it loads a model, unless it is told to only pretend. After
// map_weights the model is real, and its contexts must know.
struct Pretence : llama_model {
    static void end(llama_model &model) { (model.*&Pretence::params).no_alloc = false; }
};

// share_read is how much of a tensor one position uses.
double share_read(const llama_hparams &hparams, const ggml_tensor *t) {
    return hparams.n_expert > 1 && t->ne[2] == hparams.n_expert ? double(hparams.n_expert_used()) / hparams.n_expert : 1;
}

}  // namespace

std::string llama_errors() { return string_strip(std::exchange(logged, "")); }

void add_row(llama_batch_ext *batch, llama_seq_id sequence, llama_pos position, llama_token token, bool wants_logits) {
    int row = llama_batch_ext_add_token(batch, sequence, token);
    require(row >= 0 && llama_batch_ext_set_pos(batch, row, &position) && llama_batch_ext_set_output_logits(batch, row, wants_logits), "llama.cpp refuses a position");
}

bg_model::bg_model(const std::vector<std::string> &paths, const std::string &template_override) : chat_template(template_override) {
    static std::once_flag started;
    std::call_once(started, start_llama);
    std::vector<const char *> names;
    for (auto &path : paths) names.push_back(path.c_str());
    auto params = llama_model_default_params();
    params.no_alloc = true, params.load_mode = LLAMA_LOAD_MODE_NONE, params.lazy_mode = LLAMA_LAZY_MODE_OFF, params.use_extra_bufts = false;
    llama_errors();
    llama.reset(llama_model_load_from_splits(names.data(), names.size(), params));
    if (!llama) throw std::runtime_error("llama.cpp cannot read it: " + llama_errors());
    map_weights(paths);

    auto &hparams = llama->hparams;
    vocab = llama_model_get_vocab(llama.get());
    if (llama_vocab_type(vocab) != LLAMA_VOCAB_TYPE_NONE) specials.emplace(vocab);
    width = llama_model_n_embd(llama.get()), vocabulary = llama_vocab_n_tokens(vocab), positions = llama_model_n_ctx_train(llama.get());
    // LongRoPE has other factors for a long context, and llama.cpp chooses by the size of its own cache, which is small here.
    if (!llama->layers.empty() && llama->layers[0].rope_long) positions = std::min<int>(positions, hparams.n_ctx_orig_yarn);
    for (uint32_t i = 0; i < hparams.n_layer(); i++) {
        bool slides = hparams.swa_type != LLAMA_SWA_TYPE_NONE && hparams.is_swa(i);
        int window = !slides ? 0 : hparams.swa_type == LLAMA_SWA_TYPE_STANDARD ? int(hparams.n_swa) : -1;
        layers.push_back({int(hparams.n_head_kv(i)), int(hparams.n_embd_head_k(i)), int(hparams.n_embd_head_v(i)), window});
    }
    if (const char *own = llama_model_chat_template(llama.get(), nullptr); own && chat_template.empty()) chat_template = own;
}

void bg_model::map_weights(const std::vector<std::string> &paths) {
    for (auto &path : paths) {
        gguf_context_ptr header(gguf_init_from_file(path.c_str(), {true, nullptr}));
        require(header != nullptr, "the file has changed");
        auto &file = files.emplace_back(map_file(path));
        const size_t size = file.get_deleter().size;
        auto &buffer = buffers.emplace_back(ggml_backend_cpu_buffer_from_ptr(file.get(), size));
        ggml_backend_buffer_set_usage(buffer.get(), GGML_BACKEND_BUFFER_USAGE_WEIGHTS);
        for (auto &[name, tensor] : llama->tensors_by_name) {
            int64_t index = gguf_find_tensor(header.get(), name.c_str());
            if (index < 0) continue;
            size_t offset = gguf_get_data_offset(header.get()) + gguf_get_tensor_offset(header.get(), index);
            require(offset <= size && ggml_nbytes(tensor) <= size - offset, "the file is cut short");
            tensor->buffer = buffer.get(), tensor->data = &file[offset];
        }
    }
    for (auto &[name, tensor] : llama->tensors_by_name)
        if (!tensor->data) throw std::runtime_error("no file has the tensor " + name);
    Pretence::end(*llama);
}

llama_context_ptr bg_model::new_context(llama_context_params params) const {
    params.n_batch = params.n_ubatch = params.n_ctx;
    params.kv_unified = params.swa_full = true, params.flash_attn_type = LLAMA_FLASH_ATTN_TYPE_ENABLED;
    params.n_threads = params.n_threads_batch = 1;
    llama_context_ptr context(llama_init_from_model(llama.get(), params));
    if (!context) throw std::runtime_error("llama.cpp cannot run it: " + llama_errors());
    return context;
}

const common_chat_templates *bg_model::chats() {
    std::lock_guard lock(templates_mutex);
    require(!chat_template.empty(), "messages: the model has no chat template, so use /v1/completions");
    if (!templates) templates = common_chat_templates_init(llama.get(), chat_template);
    return templates.get();
}

bg_result bg_open(const char *paths, size_t size, const char *chat_template, bg_model **model) {
    return guarded([&] { *model = new bg_model(string_split<std::string>(std::string(paths, size - 1), '\0'), chat_template); });
}

void bg_close(bg_model *model) { delete model; }

bg_result bg_describe(bg_model *model) {
    return guarded([&] {
        auto &llama = *model->llama;
        std::vector<double> costs(model->layers.size());
        for (auto &[name, tensor] : llama.tensors_by_name)
            if (size_t layer; sscanf(name.c_str(), "blk.%zu.", &layer) == 1 && layer < costs.size())
                costs[layer] += ggml_nbytes(tensor) * share_read(llama.hparams, tensor);
        auto out = common_json::object(), layers = common_json::array(), ends = common_json::array();
        for (size_t i = 0; i < costs.size(); i++)
            layers.push_back(common_json::object({{"Cost", int64_t(costs[i])}, {"StateBytes", model->layers[i].exported_bytes()}}));
        for (int token = 0; token < model->vocabulary && model->specials.has_value(); token++)
            if (llama_vocab_is_eog(model->vocab, token)) ends.push_back(token);
        out["Architecture"] = llama.arch_name(), out["Layers"] = layers, out["HeadCost"] = llama.output ? ggml_nbytes(llama.output) : 0;
        out["Width"] = model->width, out["Vocabulary"] = model->vocabulary, out["Positions"] = model->positions, out["EndOfText"] = ends;
        out["HasTokenizer"] = model->specials.has_value();
        try {
            out["TakesTools"] = common_chat_templates_get_caps(model->chats()).value("supports_tools", false);
        } catch (const std::exception &e) {
            out["ChatError"] = e.what();
        }
        return out.dump();
    });
}

bg_result bg_piece(bg_model *model, uint32_t token, bool special) {
    return guarded([&] { return common_token_to_piece(model->vocab, token, special); });
}

bg_result bg_encode(bg_model *model, const char *text, size_t size) {
    return guarded([&] { return bytes_of(common_tokenize(model->vocab, std::string(text, size), true, true)); });
}

bg_result bg_reference(bg_model *model, const uint32_t *tokens, int count) {
    return guarded([&] {
        auto params = llama_context_default_params();
        params.n_ctx = GGML_PAD(count, 256);
        auto context = model->new_context(params);
        llama_batch_ext_ptr batch(llama_batch_ext_init(context.get()));
        for (int i = 0; i < count; i++) add_row(batch.get(), 0, i, tokens[i], i == count - 1);
        require(llama_process(context.get(), LLAMA_PROCESS_TYPE_DECODE, batch.get()) == 0, "llama.cpp failed");
        const float *logits = llama_get_logits_ith(context.get(), -1);
        return bytes_of(std::vector<float>(logits, logits + model->vocabulary));
    });
}

// llama.cpp can load plugins and look up home folders. Neither is used, and a static program cannot do
// them, so the linker is given these instead.
extern "C" void *__wrap_dlopen(const char *, int) { return nullptr; }
extern "C" void *__wrap_getpwuid(uid_t) { return nullptr; }
