# Conversations of plain prompts change version at another proxy (open)

**Found by** a model tester.

**How it shows.** Two versions have 50% each. After the proxy restarts, some conversations of plain prompts take their next turn at the other version.

**Cause.** A chat is known by its first user message. Nothing in a plain prompt marks that, so each proxy keeps a table of the prompts that it has seen, and another proxy lacks it.

**No function of the request alone can do it.** Each turn begins with the whole prompt before it, so a prompt must go where each of its beginnings goes. All prompts of one template begin with that template, so all would go to one version, and shares would mean nothing.

**Options that need more.** Neither was built.

- Going by `user` or `prompt_cache_key` alone passes the tester's script, which sets one for each conversation. A backend that sends one value for all would have all its traffic on one version and one gateway.
- The stages' stored prefixes know the answer while they last. A proxy would have to ask a gateway of each version before each request, and caching may be off.

**Test.** `TestKnownPlainConversationsChangeVersion`.
