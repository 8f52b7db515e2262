package io.blipdb.sql.metadata;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** Reads a properties file whose values are comma-separated lists of {@code name} or {@code name:attribute}. */
final class ColumnListResource {
    /** {@code attribute} is empty if the element has none. */
    record Element(String name, String attribute) {}

    private ColumnListResource() {}

    static Map<String, List<Element>> readLists(String resourceName) {
        Properties properties = new Properties();
        try (InputStream input =
                Resources.getResource(ColumnListResource.class, resourceName).openStream()) {
            properties.load(input);
        } catch (IOException failure) {
            throw new UncheckedIOException("Cannot read resource " + resourceName, failure);
        }
        return new TreeMap<>(Maps.transformValues(Maps.fromProperties(properties), ColumnListResource::parseList));
    }

    private static List<Element> parseList(String text) {
        return Splitter.on(',')
                .trimResults()
                .splitToStream(text)
                .map(Splitter.on(':')::splitToList)
                .map(parts -> new Element(parts.getFirst(), parts.size() > 1 ? parts.getLast() : ""))
                .toList();
    }
}
