import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type OpenAI from "openai";
import { APIError } from "openai";
import { Cluster, kill, signal, until, untilLive } from "./cluster.js";

/** Enough for a request to last about four seconds. */
const tokens = 250;

/** What must be the same with and without a fault. */
interface Answer {
  text: string | null | undefined;
  finish: string | undefined;
  tokens: number | undefined;
}

// The prompt is the chat's template, so all four calls have one answer.
const completion = { model: "fake", prompt: "user: Hello\nassistant:", max_tokens: tokens };
const chat = { model: "fake", messages: [{ role: "user" as const, content: "Hello" }], max_completion_tokens: tokens };
const streamed = { stream: true, stream_options: { include_usage: true } } as const;

function chatAnswer({ choices: [choice], usage }: OpenAI.ChatCompletion): Answer {
  assert.equal(choice?.message.role, "assistant");
  return { text: choice.message.content, finish: choice.finish_reason, tokens: usage?.completion_tokens };
}

const calls = {
  async completion({ openai }: Cluster): Promise<Answer> {
    const { choices, usage } = await openai.completions.create(completion);
    return { text: choices[0]?.text, finish: choices[0]?.finish_reason, tokens: usage?.completion_tokens };
  },
  async streamedCompletion({ openai }: Cluster): Promise<Answer> {
    const chunks = [];
    for await (const chunk of await openai.completions.create({ ...completion, ...streamed })) chunks.push(chunk);
    const choices = chunks.flatMap((chunk) => chunk.choices);
    return {
      text: choices.map((choice) => choice.text).join(""),
      finish: choices.at(-1)?.finish_reason,
      tokens: chunks.at(-1)?.usage?.completion_tokens,
    };
  },
  async chat({ openai }: Cluster): Promise<Answer> {
    return chatAnswer(await openai.chat.completions.create(chat));
  },
  async streamedChat({ openai }: Cluster): Promise<Answer> {
    return chatAnswer(await openai.chat.completions.stream({ ...chat, ...streamed }).finalChatCompletion());
  },
};
const callCount = Object.keys(calls).length;

/** Makes every call at once, and expects each to throw an error that `check` accepts. */
function allFail(cluster: Cluster, check: (error: unknown) => boolean): Promise<unknown> {
  return Promise.all(Object.entries(calls).map(([name, call]) => assert.rejects(call(cluster), check, name)));
}

void describe("OpenAI's Node SDK", { concurrency: true }, () => {
  void it("gets the same answer through a kill", async (t) => {
    const cluster = await Cluster.up(t, callCount + 1);
    const models = await cluster.openai.models.list();
    assert.equal(models.data[0]?.id, "fake");
    const clean = await calls.completion(cluster);
    assert.deepEqual([clean.text?.length, clean.finish, clean.tokens], [6 * tokens, "length", tokens]);

    for (const [name, call] of Object.entries(calls)) {
      await until("the last request to leave the status", async () =>
        (await cluster.status()).stages.every(({ live }) => live === 0),
      );
      const answer = call(cluster);
      const killed = cluster.busyStage(1).then(kill);
      assert.equal(await Promise.race([answer, killed]), undefined, `${name} ended before the kill`);
      assert.deepEqual(await answer, clean, name);
    }
  });

  void it("runs a tool and reads the structured answer, directly and through the proxy", async (t) => {
    const cluster = await Cluster.up(t, 1);
    const parameters = { type: "object" as const, properties: { town: { type: "string" as const } } };
    const outcomes = [];
    for (const { openai } of [cluster, await cluster.proxy(t, (await cluster.status()).gateways)]) {
      const towns: string[] = [];
      const weather = ({ town }: { town: string }) => towns.push(town) && "Rain";
      const params = {
        ...chat,
        tools: [
          {
            type: "function" as const,
            function: { name: "weather", description: "Tells it.", parameters, parse: JSON.parse, function: weather },
          },
        ],
        response_format: { type: "json_schema" as const, json_schema: { name: "answer", schema: parameters } },
        logprobs: true,
        top_logprobs: 2,
        reasoning_effort: "low" as const,
        presence_penalty: 0.5,
      };
      const { completions } = openai.chat;
      for (const run of [() => completions.runTools(params), () => completions.runTools({ ...params, stream: true })]) {
        const [choice] = (await run().finalChatCompletion()).choices;
        assert.equal(choice?.finish_reason, "stop");
        assert.deepEqual(Object.keys(JSON.parse(choice.message.content ?? "") as object), ["town"]);
        assert.equal(choice.logprobs?.content?.[0]?.top_logprobs.length, 2);
        outcomes.push([towns.splice(0), choice.message.content, choice.logprobs.content]);
      }
    }
    assert.equal(outcomes[0]?.[0]?.length, 1);
    assert.deepEqual(outcomes, Array(4).fill(outcomes[0]));
  });

  void it("throws a refusal and a failure when the only replica is lost", async (t) => {
    const cluster = await Cluster.up(t, 1);
    const accepted = allFail(cluster, (error) => error instanceof APIError && error.type === "server_error");
    kill(await cluster.busyStage(callCount));
    await until("refusals", async () => (await cluster.ready()) === 503);
    await allFail(cluster, (error) => error instanceof APIError && error.status === 503 && error.code === "no_live_stage");
    await accepted;
  });

  void it("throws when the gateway is lost", async (t) => {
    const cluster = await Cluster.up(t, 1);
    const { gateways } = await cluster.status();
    const accepted = allFail(cluster, (error) => error instanceof Error && !(error instanceof assert.AssertionError));
    await cluster.busyStage(callCount);
    kill(gateways[0]);
    await accepted;
  });

  void it("gets the same answer through the proxy, across a freeze and a kill of gateways", async (t) => {
    const cluster = await Cluster.up(t, 1, 3, ["--step-delay", "20ms"]);
    const [a, b, untouched] = (await cluster.status()).gateways;
    assert(a && b && untouched?.url);
    const proxied = await cluster.proxy(t, [a, b]);
    const clean = calls.completion(cluster.at(untouched.url));
    const answers = Promise.all(Object.values(calls).map((call) => call(proxied)));

    // Whichever gateway a call starts at, it meets a freeze and then the kill.
    for (const [frozen, other] of [[a, b], [b, a]] as const) {
      signal(frozen, "SIGSTOP");
      try {
        await untilLive(other, callCount);
      } finally {
        signal(frozen, "SIGCONT");
      }
      await untilLive(frozen, 0);
    }
    kill(a);
    await untilLive(b, callCount);

    assert.equal((await clean).tokens, tokens);
    assert.deepEqual(await answers, Array(callCount).fill(await clean));
  });
});
