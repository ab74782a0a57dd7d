import assert from "node:assert/strict";
import { it, type TestContext } from "node:test";
import { createOpenAI } from "@ai-sdk/openai";
import * as agents from "@openai/agents";
import * as ai from "ai";
import { z } from "zod";
import { Cluster, kill, until } from "./cluster.js";

// Otherwise the agents SDK sends each run to OpenAI.
agents.setTracingDisabled(true);
agents.setTraceProcessors([]);

const place = z.object({ town: z.string() });
const forecast = z.object({ sky: z.string(), days: z.array(z.number()) });
const question = "Will it rain?";

/** Asks a gateway and a proxy, whole and streamed, and wants one outcome. */
async function everyWay(t: TestContext, ask: (cluster: Cluster, stream: boolean) => Promise<unknown>): Promise<void> {
  const direct = await Cluster.up(t, 1, 1, ["--step-delay", "0s"]);
  const proxied = await direct.proxy(t, (await direct.status()).gateways);
  const want = await ask(direct, false);
  assert.deepEqual(await ask(direct, true), want);
  assert.deepEqual(await ask(proxied, false), want);
  assert.deepEqual(await ask(proxied, true), want);
}

for (const reasons of [false, true]) {
  await it(`runs a tool loop of the AI SDK ${reasons ? "with reasoning" : "with its defaults"}`, (t) =>
    everyWay(t, async ({ openai: { baseURL } }, stream) => {
      const asked: unknown[] = [];
      const execute = (input: unknown) => asked.push(input) && "Rain";
      const options = {
        model: createOpenAI({ baseURL, apiKey: "unused" })("fake"),
        system: "Be brief",
        prompt: question,
        tools: { weather: ai.tool({ inputSchema: place, execute }) },
        output: ai.Output.object({ schema: forecast }),
        stopWhen: ai.stepCountIs(3),
        maxRetries: 0,
        ...(reasons && { providerOptions: { openai: { store: false, forceReasoning: true, reasoningEffort: "low" } } }),
      };
      const result = stream ? ai.streamText(options) : await ai.generateText(options);
      const steps = await result.steps;
      assert.deepEqual(
        steps.map((step) => step.finishReason),
        ["tool-calls", "stop"],
      );
      assert.equal(asked.length, 1);
      assert.deepEqual(await result.warnings, []);
      assert.equal(Boolean(steps[0]?.reasoningText), reasons);
      return [asked, forecast.parse(await result.output), steps.map((step) => step.usage.totalTokens)];
    }));
}

await it("runs an agent of the agents SDK for two turns", (t) =>
  everyWay(t, async ({ openai: { baseURL } }, stream) => {
    const asked: unknown[] = [];
    const execute = (input: unknown) => asked.push(input) && "Rain";
    const agent = new agents.Agent({
      name: "Forecaster",
      model: "fake",
      instructions: "Be brief",
      tools: [agents.tool({ name: "weather", description: "Looks outside", parameters: place, execute })],
      outputType: forecast,
      modelSettings: { reasoning: { effort: "low" } },
    });
    const modelProvider = new agents.OpenAIProvider({ baseURL, apiKey: "unused" });
    const runner = new agents.Runner({ modelProvider, tracingDisabled: true });
    const turn = async (input: string | agents.AgentInputItem[]) => {
      if (!stream) return runner.run(agent, input);
      const result = await runner.run(agent, input, { stream });
      for await (const event of result) assert(event.type);
      await result.completed;
      return result;
    };
    const first = await turn(question);
    const second = await turn([...first.history, agents.user("And tomorrow?")]);
    assert.equal(asked.length, 2);
    return [asked, forecast.parse(first.finalOutput), forecast.parse(second.finalOutput)];
  }));

await it("gives the same events when a gateway dies in a call's arguments", async (t) => {
  const direct = await Cluster.up(t, 1, 2);
  const { openai } = await direct.proxy(t, (await direct.status()).gateways);
  const long = z.object(Object.fromEntries(Array.from({ length: 30 }, (_, i) => [`n${String(i)}`, z.string()])));
  const tools = [{ type: "function" as const, name: "f", strict: true, parameters: z.toJSONSchema(long) }];
  const events = async (inArguments: () => Promise<void>) => {
    const stream = openai.responses.stream({ model: "fake", input: question, tools });
    let text = "";
    for await (const event of stream) {
      text += JSON.stringify(event) + "\n";
      if (event.sequence_number !== 8) continue;
      assert.equal(event.type, "response.function_call_arguments.delta");
      await inArguments();
    }
    const { id, status } = await stream.finalResponse();
    assert.equal(status, "completed");
    return text.replaceAll(id.slice("resp_".length), "ID").replace(/"(created_at|cached_tokens)":\d+/g, "");
  };
  const got = await events(async () => {
    kill(await until("a busy gateway", async () => (await direct.status()).gateways.find(({ live }) => live > 0)));
  });
  assert.equal(got, await events(() => Promise.resolve()));
});
