// Prints some rows of a table. It needs Java 22 or later, and no other library.
//
//     java --enable-native-access=ALL-UNNAMED Lookup.java ../lib/libfreshet.so RELAYS TABLE ID...
//
// For a cluster with TLS, set FRESHET_TLS to a reader's folder of certificates.

import static java.lang.foreign.ValueLayout.*;

import java.lang.foreign.*;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

public class Lookup {
    static final int TIMEOUT_MS = 5000;
    static SymbolLookup library;

    /** Calls a function of freshet.h, and throws its error. A real ranker would make each handle only once. */
    static void call(String name, Object... arguments) throws Throwable {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment error = arena.allocate(1024);
            var all = Stream.concat(Arrays.stream(arguments), Stream.of(error)).toList();
            var types = all.stream().map(each -> each instanceof Integer ? JAVA_INT : each instanceof Long ? JAVA_LONG : ADDRESS);
            var descriptor = FunctionDescriptor.of(JAVA_INT, types.toArray(MemoryLayout[]::new));
            var function = Linker.nativeLinker().downcallHandle(library.find(name).orElseThrow(), descriptor);
            if ((int) function.invokeWithArguments(all) < 0) {
                throw new IllegalStateException(error.getString(0));
            }
        }
    }

    public static void main(String[] arguments) throws Throwable {
        library = SymbolLookup.libraryLookup(Path.of(arguments[0]), Arena.global()); // It must never be unloaded.
        long[] ids = Arrays.stream(arguments, 3, arguments.length).mapToLong(Long::parseUnsignedLong).toArray();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment options = arena.allocate(ADDRESS, 4), handle = arena.allocate(JAVA_LONG);
            options.setAtIndex(ADDRESS, 0, arena.allocateFrom(arguments[1]));
            options.setAtIndex(ADDRESS, 1, arena.allocateFrom(System.getenv().getOrDefault("FRESHET_TLS", "")));
            call("freshet_open", options, TIMEOUT_MS, handle);
            long reader = handle.get(JAVA_LONG, 0), count = ids.length;

            // The offsets below are those of freshet_table, freshet_query and freshet_buffers.
            MemorySegment table = arena.allocateFrom(arguments[2]), description = arena.allocate(288, 8);
            call("freshet_describe", reader, table, description);
            int format = description.get(JAVA_INT, 256), dimension = description.get(JAVA_INT, 260);

            MemorySegment query = arena.allocate(32, 8);
            query.set(ADDRESS, 0, table);
            query.set(JAVA_INT, 8, format);
            query.set(JAVA_INT, 12, dimension);
            query.set(ADDRESS, 16, arena.allocateFrom(JAVA_LONG, ids));
            query.set(JAVA_LONG, 24, count);

            MemorySegment values = arena.allocate(count * description.get(JAVA_LONG, 264)), found = arena.allocate(count);
            MemorySegment buffers = arena.allocate(48, 8);
            buffers.set(ADDRESS, 0, values);
            buffers.set(JAVA_LONG, 8, values.byteSize());
            buffers.set(ADDRESS, 16, arena.allocate(JAVA_LONG, count));
            buffers.set(ADDRESS, 24, found);
            buffers.set(JAVA_LONG, 40, count);
            call("freshet_lookup", reader, query, 1L, buffers, TIMEOUT_MS);

            MemorySegment weights = arena.allocate(JAVA_FLOAT, count * dimension);
            call("freshet_decode", format, dimension, values, values.byteSize(), weights, count * dimension);
            for (int i = 0; i < count; i++) {
                float[] row = weights.asSlice(4L * i * dimension, 4L * dimension).toArray(JAVA_FLOAT);
                System.out.println(Long.toUnsignedString(ids[i]) + " " + (found.get(JAVA_BYTE, i) == 0 ? "not found" : Arrays.toString(row)));
            }
            call("freshet_close", reader);
        }
    }
}
