# A shared Llama sidecar changed tokens

**How it showed.** A model tester started four stages on one `--listen` sidecar. Greedy requests with penalties then got other tokens than at another replica.

**Cause.** transformers makes the config's dtype torch's default while it builds a model, and then puts back what it found. That default belongs to the whole process. Loads that overlapped left it at `bfloat16`, and penalties were computed in it.

**Fix.** The engine neither sets the default dtype nor reads it. The probe that finds which tiles round alike read it too. Penalties stay in `float32`, so no answer of a sound replica changes. `float64` or a lock around loads were the other options: the first changes answers, and the second leaves running stages exposed during a load.

**Other state of the process,** from reading the engines: the thread count is set once before any connection, devices and inference mode are for one thread, every random generator is local, and the one cache is keyed by all that it depends on.

**Tests.** `test_a_load_leaves_the_default_dtype_alone` and `test_no_bit_depends_on_the_default_dtype`.

**Cost.** None.
