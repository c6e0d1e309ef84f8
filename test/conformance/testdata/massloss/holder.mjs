// The TypeScript client's holder of mass_loss_test.go, which describes its arguments and output.
import { once } from "node:events";
import { Client } from "../../../../clients/typescript/dist/src/index.js";

const MAX_SET_SIZE = 10_000;
const [setPrefix, termCount] = [process.argv[3], Number(process.argv[4])];
const client = await Client.connect();
let [startCount, stopCount] = [0, 0];

async function lead({ signal }) {
  if (++startCount === termCount) console.log("leading");
  await once(signal, "abort");
  if (++stopCount === termCount) console.log(String(Date.now()));
}

for (let start = 0; start < termCount; start += MAX_SET_SIZE) {
  const length = Math.min(termCount - start, MAX_SET_SIZE);
  const elections = Array.from({ length }, (_, index) => String(start + index));
  client.startElector({ set: `${setPrefix}${start / MAX_SET_SIZE}`, elections, label: "holder", lead });
}
