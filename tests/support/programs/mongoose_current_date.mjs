// Runs one Mongoose transaction beside one single $inc, and prints its outcome. Usage: mongoose_current_date.mjs URI DATABASE VARIANT SETS_DATE
import mongoose from "mongoose";
import { MongoClient } from "mongodb";

async function main([uri, databaseName, variant, setsDate]) {
  const other = await new MongoClient(uri).connect();
  const connection = await mongoose.createConnection(uri, { dbName: databaseName, autoIndex: false, autoCreate: false }).asPromise();
  const Total = connection.model("Total", new mongoose.Schema({ _id: Number, count: Number }), "totals");
  const Member = connection.model("Member", new mongoose.Schema({ member: Number, count: Number, updated_at: Date }), "members");
  const update = { $inc: { count: 1 }, ...(setsDate === "0" ? {} : { $currentDate: { updated_at: true } }) };
  await other.db(databaseName).collection("members").insertOne({ member: 1, count: 0 });
  let attemptCount = 0;
  let increment;
  try {
    await connection.transaction(async (session) => {
      await Total.updateOne({ _id: 1 }, { $inc: { count: 1 } }, { session });
      if (variant === "upsert") await Member.updateOne({ member: 2 }, update, { session, upsert: true });
      else await Member.findOneAndUpdate({ member: 1 }, update, { session, returnDocument: "after" });
      if (++attemptCount === 1) {
        // The callback does not await the increment, which the server may delay until the commit.
        increment = other.db(databaseName).collection("totals").updateOne({ _id: 1 }, { $inc: { count: 1 } });
        await new Promise((resolve) => setTimeout(resolve, 50));
      }
    });
    console.log(JSON.stringify({ attemptCount }));
  } catch (error) {
    console.log(JSON.stringify({ attemptCount, code: error.code, labels: error.errorLabels, message: error.message }));
  }
  await increment;
  await Promise.all([other.close(), connection.close()]);
}

main(process.argv.slice(2));
