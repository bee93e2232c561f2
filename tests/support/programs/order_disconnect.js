// Sends inserts with `w: 0`, closes the client, and prints how many of them Node.js has discarded in its own buffer.
const { Socket } = require("node:net");
const { MongoClient } = require("mongodb");

async function countDiscardedInserts() {
  const { insertCount, flushesSocket } = JSON.parse(process.argv[3]);
  const client = new MongoClient(process.argv[2]);
  const log = client.db("user_a").collection("log");
  await log.findOne();
  const destroySocket = Socket.prototype.destroy;
  let discardedCount = 0;
  Socket.prototype.destroy = function (...parameters) {
    // `end` sends the buffered writes and a TLS close_notify.
    if (flushesSocket && !this.writableEnded) return this.end();
    if (!this.destroyed) {
      discardedCount += this.writableBuffer.filter(({ chunk }) => Buffer.from(chunk).includes("documents")).length;
    }
    return destroySocket.apply(this, parameters);
  };
  for (let index = 0; index < insertCount; index++) await log.insertOne({}, { writeConcern: { w: 0 } });
  await client.close();
  console.log(JSON.stringify(discardedCount));
}

countDiscardedInserts();
