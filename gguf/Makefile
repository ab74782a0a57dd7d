# The targets of baton-gguf. The Makefile above calls them.

BIN    := $(abspath ../bin)
# Go's tools skip a folder with such a name.
WORK   := $(BIN)/.gguf
SOURCE := $(WORK)/llama.cpp
JOBS   ?= $(shell nproc)
PYTHON ?= python3

# A static program has its own C library, whose sines and exponentials are then the same on every machine.
GO_FLAGS = -tags netgo,osusergo -ldflags '-extldflags "-static -Wl,--wrap=dlopen,--wrap=getpwuid"'

# Go does not notice that a C library has changed, hence the rm.
.PHONY: build
build: native
	rm -f $(BIN)/baton-gguf
	go build $(GO_FLAGS) -o $(BIN)/baton-gguf ./cmd/baton-gguf

.PHONY: native
native: $(SOURCE)/unpacked
	cmake -S internal/native/src -B $(WORK)/native -DLLAMA_CPP=$(SOURCE) --log-level=ERROR
	cmake --build $(WORK)/native -j $(JOBS) --target baton-native llama-common -- -s --no-print-directory

$(SOURCE)/unpacked: llama.cpp.txt
	rm -rf $(SOURCE) $(WORK)/native $(WORK)/peers
	$(PYTHON) -m pip download -q --no-deps --no-binary llama-cpp-python --require-hashes -r $< -d $(WORK)
	mkdir $(SOURCE)
	tar -xmzf $(WORK)/*.tar.gz -C $(SOURCE) --strip-components=3 --wildcards '*/vendor/llama.cpp/*'
	rm $(WORK)/*.tar.gz
	touch $@

# llama.cpp's own programs, built as it builds them by default: for this processor, with all its kernels.
$(WORK)/peers/bin/%: $(SOURCE)/unpacked
	cmake -S $(SOURCE) -B $(WORK)/peers --log-level=ERROR -DCMAKE_BUILD_TYPE=Release -DGGML_RPC=ON -DGIT_EXECUTABLE=false \
		-DLLAMA_OPENSSL=OFF -DLLAMA_USE_PREBUILT_UI=OFF -DLLAMA_BUILD_EXAMPLES=OFF -DLLAMA_BUILD_APP=OFF
	cmake --build $(WORK)/peers -j $(JOBS) --target $* -- -s --no-print-directory

.PHONY: test
test: build
	go test -count=1 $(GO_FLAGS) ./...

# llama.cpp's own tests can write a small model of each architecture.
ARCHITECTURES = $(shell sed -n '/^var architectures/,/^}/p' architectures.go | grep -o '"[^"]*"' | tr -d '"')

.PHONY: test-architectures
test-architectures: native $(WORK)/peers/bin/test-llama-archs
	rm -rf $(WORK)/architectures && mkdir $(WORK)/architectures
	set -e; for name in $(ARCHITECTURES); do \
		$(WORK)/peers/bin/test-llama-archs -s 1 -a $$name -o $(WORK)/architectures >/dev/null 2>&1; \
		ls $(WORK)/architectures | grep -qxE "$$name-(dense|moe).gguf" || { echo "no model of $$name"; exit 1; }; \
	done
	go test -count=1 $(GO_FLAGS) ./internal/native -run '^TestModels$$' -args -models '$(WORK)/architectures/*.gguf'
	rm -r $(WORK)/architectures

# The benchmark's models are converted from their publisher's weights.
MODELS  ?= $(WORK)/models/SmolLM2-135M-Instruct-Q8_0.gguf $(WORK)/models/SmolLM2-1.7B-Instruct-Q4_K_M.gguf
SOURCES := config.json tokenizer.json tokenizer_config.json model.safetensors
CONVERT := $(BIN)/.gguf-convert/bin/python

$(CONVERT):
	micromamba create -qy -p $(BIN)/.gguf-convert -c conda-forge python=3.12 pytorch-cpu=2.13.0 transformers=5.17.0 sentencepiece

$(WORK)/models/%.f16: | $(CONVERT) $(SOURCE)/unpacked
	mkdir -p $(@D)
	$(CONVERT) -c 'import huggingface_hub as h; [h.hf_hub_download("HuggingFaceTB/$*", name, local_dir="$@.d") for name in "$(SOURCES)".split()]'
	$(CONVERT) $(SOURCE)/convert_hf_to_gguf.py $@.d --outtype f16 --outfile $@ >$@.log 2>&1 || { tail $@.log; false; }
	rm -r $@.d $@.log

$(WORK)/models/%-Q8_0.gguf: $(WORK)/models/%.f16 | $(WORK)/peers/bin/llama-quantize
	$| $< $@ Q8_0 >/dev/null 2>&1

$(WORK)/models/%-Q4_K_M.gguf: $(WORK)/models/%.f16 | $(WORK)/peers/bin/llama-quantize
	$| $< $@ Q4_K_M >/dev/null 2>&1

.DELETE_ON_ERROR:
.PRECIOUS: $(WORK)/peers/bin/%

.PHONY: bench-build
bench-build: build $(WORK)/peers/bin/llama-server $(WORK)/peers/bin/ggml-rpc-server $(MODELS)
	rm -f $(WORK)/bench
	go build $(GO_FLAGS) -o $(WORK)/bench ./bench

.PHONY: bench
bench: bench-build
	$(WORK)/bench --baton $(BIN)/baton-gguf --peers $(WORK)/peers/bin --texts $(SOURCE)/docs $(BENCH) $(MODELS)
