// Usage: node timed_out_siblings.js URI MAX_TIME_MS
// Runs a Mongoose transaction that conflicts once. Its rerun waits for the end of stdin, and then sends two reads with
// MAX_TIME_MS and throws the first error. Prints the outcome, the stored value and each attempt's read codes.
const { once } = require("node:events");
const mongoose = require("mongoose");

const [uri, maxTimeMs] = process.argv.slice(2);
const connection = mongoose.createConnection(uri, { dbName: "user_a" });
const Entry = connection.model("Entry", new mongoose.Schema({ value: Number }));

async function saveEntry() {
  await Entry.init();
  const [savedEntry, readEntry] = await Entry.insertMany([{ value: 0 }, { value: 0 }]);
  const session = await connection.startSession();
  const readCodes = [];
  const findEntry = () => Entry.findById(readEntry._id).maxTimeMS(Number(maxTimeMs)).session(session).exec();
  savedEntry.value = 1;
  const runAttempt = async () => {
    if (readCodes.length === 1) {
      console.log("waiting");
      await once(process.stdin.resume(), "end");
    }
    // Sequential reads have a deterministic order, which concurrent ones have only in some runs.
    const results = [];
    while (results.length < 2) results.push(...(await Promise.allSettled([findEntry()])));
    readCodes.push(results.map(({ reason }) => (reason ? (reason.code ?? reason.name) : 0)));
    const rejection = results.find(({ reason }) => reason);
    if (rejection) throw rejection.reason;
    await savedEntry.save({ session });
    if (readCodes.length === 1) await Entry.updateOne({ _id: readEntry._id }, { $inc: { value: 1 } });
  };
  const outcome = await session.withTransaction(runAttempt).then(
    () => "ok",
    (error) => error.code ?? error.name,
  );
  console.log(JSON.stringify([outcome, (await Entry.findById(savedEntry._id)).value, readCodes]));
  await connection.close();
}

saveEntry();
