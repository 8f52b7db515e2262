package io.blipdb.sql.type;

import com.google.common.primitives.Bytes;
import java.util.List;

/**
 * The Unicode collations. As in MySQL, the weights of a string are those of its code points, without normalization or
 * contractions, and a level decides only if the earlier ones are equal. Keys depend on no library and no JDK version.
 */
final class WeightOrder implements StringOrder {
    private static final WeightLevel PRIMARY_LEVEL = new WeightLevel("uca-9.0.0-primary");
    private static final WeightLevel SECONDARY_LEVEL = new WeightLevel("uca-9.0.0-secondary");

    static final WeightOrder PRIMARY = new WeightOrder(PRIMARY_LEVEL);
    static final WeightOrder SECONDARY = new WeightOrder(PRIMARY_LEVEL, SECONDARY_LEVEL);
    static final WeightOrder TERTIARY =
            new WeightOrder(PRIMARY_LEVEL, SECONDARY_LEVEL, new WeightLevel("uca-9.0.0-tertiary"));
    static final WeightOrder UNICODE_4 = new WeightOrder(new WeightLevel("uca-4.0.0-primary"));
    static final WeightOrder SWEDISH = new WeightOrder(new WeightLevel("uca-4.0.0-swedish"));
    static final WeightOrder ESPERANTO = new WeightOrder(new WeightLevel("uca-4.0.0-esperanto"));
    static final WeightOrder GERMAN = new WeightOrder(new WeightLevel("uca-4.0.0-german2"));
    static final WeightOrder UNICODE_14 = new WeightOrder(new WeightLevel("uca-14.0.0-primary"));
    static final WeightOrder UNICODE_5 = new WeightOrder(new WeightLevel("uca-5.2.0-primary"));
    static final WeightOrder GENERAL = new WeightOrder(new WeightLevel("general"));

    private final WeightLevel firstLevel;
    private final List<WeightLevel> laterLevels;

    private WeightOrder(WeightLevel firstLevel, WeightLevel... laterLevels) {
        this.firstLevel = firstLevel;
        this.laterLevels = List.of(laterLevels);
    }

    @Override
    public int compare(String left, String right) {
        int order = firstLevel.compare(left, right);
        for (int index = 0; order == 0 && index < laterLevels.size(); index++) {
            order = laterLevels.get(index).compare(left, right);
        }
        return order;
    }

    @Override
    public byte[] createSortKey(String text) {
        return createLeadingSortKey(text, Integer.MAX_VALUE);
    }

    @Override
    public byte[] createLeadingSortKey(String text, int minimumBytes) {
        byte[] key = firstLevel.encodeWeights(text, minimumBytes);
        for (int index = 0; index < laterLevels.size() && key.length < minimumBytes; index++) {
            key = Bytes.concat(
                    key,
                    new byte[] {WeightLevel.SEPARATOR},
                    laterLevels.get(index).encodeWeights(text, minimumBytes));
        }
        return key;
    }

    /** MySQL computes the weights of ideographs and Hangul syllables, and its LIKE consults only the listed ones. */
    @Override
    public boolean matchesOnlyItself(int codePoint) {
        if (codePoint < 0x3400 || equals(GENERAL)) {
            return false;
        }
        return codePoint < 0x4D00
                || (codePoint >= 0x4E00 && codePoint < 0xA000)
                || (codePoint >= 0xAC00 && codePoint < 0xD700)
                || (codePoint >= 0x2_0000 && codePoint < 0x2_F800)
                || (!Character.isBmpCodePoint(codePoint)
                        && (equals(UNICODE_4) || equals(SWEDISH) || equals(ESPERANTO) || equals(GERMAN)));
    }

    @Override
    public byte[] createSortKeyPrefix(String prefix) {
        return firstLevel.encodeWeights(prefix, Integer.MAX_VALUE);
    }
}
