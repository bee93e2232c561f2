// Usage: node resumed_streams.js URI DATABASE COUNT. Opens a change stream on each of COUNT clients, prints "ready", and then
// prints each stream's next operationType or its error as JSON.
const { MongoClient } = require("mongodb");

const [uri, databaseName, clientCount] = process.argv.slice(2);

async function openStream() {
  const client = await new MongoClient(uri).connect();
  const stream = client.db(databaseName).collection("entries").watch();
  await stream.tryNext();
  return stream;
}

async function readStreams() {
  const streams = await Promise.all(Array.from({ length: Number(clientCount) }, openStream));
  const outcomes = streams.map((stream) => stream.next().then((event) => event.operationType, String));
  console.log("ready");
  console.log(JSON.stringify(await Promise.all(outcomes)));
  process.exit();
}

readStreams();
