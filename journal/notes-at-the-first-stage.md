# Keeping an inexact model's notes at the first stage

## The problem

A rebuilt last stage of an inexact model may give another token than it first gave. A resume lets the first token stand, because the other stages have stepped on it. But a request with `logprobs` needs that token's note too, and the note was lost with the last stage. So the heir's token stood, and every healthy stage threw its state away. That was the known issue `inexact-resume-with-notes-redoes-steps`.

It needed no failure. Once the simulator's drains could time out, seed 3186 showed it after a planned handover of the last stage.

## The options

| Option | Why it was not chosen |
| --- | --- |
| Let the first token stand if the rebuilt note is empty | It does nothing for `logprobs`, and it drops a note that only the first token had |
| Have the engine compute the note of a given token | Every engine would have to change |
| Have the gateway give the notes to the last stage's heir | It fails when the gateway and the last stage are lost together, which is the likeliest way to need them |

None of these was built.

## The rule

A note goes round with its token. The gateway sends it to the first stage just before the token, and sends all of them again to that stage's heir. A resume gets them back with the tokens that the stage has followed.

Each note carries the checksum of the history up to its token. The gateway uses it only if that matches, so the stage need not know when a note has gone stale.

## Cost

Exact models and requests without notes pay nothing. Other requests cost one more small message for each token, on a link that is being written anyway. Their notes take memory at the first stage, where admission counts them, and once more at the gateway. The cost in time was not measured.

## Tests

`TestAResumeOfAnInexactModelWithNotesRedoesNoStep` loses the last stage, or the first and the last, in pipelines of one to three stages. `TestAResumeOfAnInexactModelRedoesOnlyAStageThatIsLost` now runs with notes too. The simulator checks each note against its token.

## What is left

If the first stage, the last stage and the old stream are all lost before either stage is replaced, no survivor has the notes. The heir's tokens then stand. If they differ, the stages between compute that other history. So [every stage now keeps them](bugs/inexact-resume-redoes-middle-stage.md).
