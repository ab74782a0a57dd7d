"""A Llama-shaped model from a Hugging Face folder, as an engine for baton. See docs/llama.md."""
