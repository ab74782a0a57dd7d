# Folders by part, and a manual by task

## The folders

At 4184008 packages were grouped by kind of code: protocol, policy, runtime. A gateway was spread over the root and four packages in two folders, and `internal/runtime` held 13 packages that had nothing in common. They are now grouped by the part of the system: `endpoint`, `internal/gateway`, `internal/stage` and so on.

The old layout did show one thing, the line between safety and policy. That is now drawn inside each part, as `owner` beside `steer`, and the design says so.

Audit events moved from the checker into `internal/record`, so that `endpoint` no longer imports the checker. The file format stayed with the checker, so the root package still imports it. `endpoint/node` and `endpoint/link` have public paths, but their signatures still use internal types, so they are not yet an API for others.

## The manual

The README had 2,651 words, two thirds of them a table of known issues. The manual had 23,000, and a reader needed 44 of the project's own terms. No page said how to do a task.

Now the README is under 900 words, guides by task come first, and the design defines its terms in one table. Thresholds that explain what an operator sees moved to two reference pages, `detection.md` and `capacity.md`.

That did not make the manual shorter. The guides and the new features added more than the rewritten pages lost, and the reference for HTTP, engines, bad requests and the directory is still in the old style.

A guide must be followed to the letter by someone else. The first guide to changing the directory's members updated the nodes' `--directory` last. Followed on a real cluster, that left the nodes with no member to reach, and failed every stream.

The release archive had 29 dead links. Shipping the whole source would have mended them, but an operator has no use for it. So the manual links only to what is shipped, and names source files in plain text. `test/manual` reads the shipped list from the Makefile, and checks every link and anchor.
