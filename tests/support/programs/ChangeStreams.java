// Usage: java ChangeStreams.java URI STREAM_COUNT. Opens change streams on `user_a.habits`, and prints "connected". Once each
// stream has returned an event or failed, it prints a line for each: "ok" or the error, and the stream's failed commands.
import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCursor;
import com.mongodb.event.CommandFailedEvent;
import com.mongodb.event.CommandListener;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

public class ChangeStreams implements CommandListener {
    private final ThreadLocal<List<String>> failedCommands = ThreadLocal.withInitial(ArrayList::new);

    public static void main(String[] arguments) throws Exception {
        var listener = new ChangeStreams();
        var settings = MongoClientSettings.builder().applyConnectionString(new ConnectionString(arguments[0]));
        var executor = Executors.newCachedThreadPool();
        try (var client = MongoClients.create(settings.addCommandListener(listener).build())) {
            var outcomes = new ArrayList<Future<String>>();
            for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
                var cursor = client.getDatabase("user_a").getCollection("habits").watch().cursor();
                outcomes.add(executor.submit(() -> listener.awaitEvent(cursor)));
            }
            System.out.println("connected");
            for (var outcome : outcomes) {
                System.out.println(outcome.get());
            }
        } finally {
            executor.shutdownNow();
        }
    }

    @Override
    public void commandFailed(CommandFailedEvent event) {
        int port = event.getConnectionDescription().getServerAddress().getPort();
        failedCommands.get().add(event.getCommandName() + ":" + port + ":" + formatError(event.getThrowable()));
    }

    private String awaitEvent(MongoCursor<?> cursor) {
        String status = "ok";
        try {
            cursor.next();
        } catch (MongoException error) {
            status = formatError(error);
        }
        return status + " " + failedCommands.get();
    }

    private static String formatError(Throwable error) {
        return error instanceof MongoCommandException commandError
                ? String.valueOf(commandError.getErrorCode())
                : error.getClass().getSimpleName();
    }
}
