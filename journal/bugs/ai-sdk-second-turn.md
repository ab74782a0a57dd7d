# The second turn of Vercel's AI SDK gets a 400

**Cause.** Unless `store` is false, the SDK sends an earlier answer as an `item_reference`, which holds only its id.

**Why it stays.** To resolve the id, every gateway would need the texts of all answers, and baton stores none. The id cannot carry the text, since a stream sends it first. Leaving the id out would break the API's schema for other clients. The error now names the SDK's setting.
