# Changing API keys

## What a revoked key may do

**Problem.** A running stream outlived its key, but only until its gateway drained or died. The resume got 401.

| Option | Why not |
| --- | --- |
| A draining gateway keeps such streams | It does not cover a crash |
| Gateways remember the keys that were taken out | A gateway that starts with the new file never knew them, and that is every rollout |
| Read the body of any request with a cursor, and check its signature | Strangers could use the body memory and the tokenizer |
| Put a pass in the cursor (chosen) | |

The pass is 4 of the signature's 12 bytes, and signs the id, the time and the key. It is checked from the headers, and earns only the reading of the body. The whole signature then binds the prompt and `max_tokens`, under the usual limits on replays. The cursor's layout did not change, so the last release's cursors still resume, though as unsigned ones.

Gateways with API keys and no cluster key signed nothing. They are all on one machine, so they now keep a secret in the history folder.

## Reading the file

It is read twice a second, and a change counts once two readings agree, since half a key would be a working key. inotify would need a watch on every link in the path, and sees nothing on NFS.

## Headings

A least length for keys would be the simplest rule, but it would refuse files that work today, such as one with the key `secret`. So a word is a heading only where it reads as one, and the skipped lines are logged. A heading with an unusual name and no rule under it becomes a key if every random key below it is removed. Of 49 other spellings of two sample files, none was misread. Those with quotes, commas or titles of several words are refused with their line.
