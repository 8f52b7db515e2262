package io.blipdb.sql.type;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import com.ibm.icu.text.Collator;
import com.ibm.icu.text.RawCollationKey;
import com.ibm.icu.text.RuleBasedCollator;
import com.ibm.icu.util.ULocale;
import com.ibm.icu.util.VersionInfo;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The Unicode Collation Algorithm at one strength, from ICU's root collation, for {@link CollationVersion#VERSION_1}.
 * ICU changes its sort keys between versions, so {@link #checkIcuVersion} refuses any but the one that wrote them.
 */
final class IcuOrder implements StringOrder {
    private static final int ICU_MAJOR_VERSION = 79;
    private static final VarHandle BIG_ENDIAN_CHAR =
            MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.BIG_ENDIAN);

    static final IcuOrder PRIMARY = new IcuOrder(Collator.getInstance(ULocale.ROOT), Collator.PRIMARY);
    static final IcuOrder SECONDARY = new IcuOrder(Collator.getInstance(ULocale.ROOT), Collator.SECONDARY);
    static final IcuOrder TERTIARY = new IcuOrder(Collator.getInstance(ULocale.ROOT), Collator.TERTIARY);

    /** Restores the letters that earlier versions of the algorithm keep apart from their base letters. */
    private static final String VERSION_5_RULES =
            "&[before 1]'_' < '`' < '^' &г < ѓ <<< Ѓ &і < ї <<< Ї &к < ќ <<< Ќ &у < ў <<< Ў";

    private static final String VERSION_4_RULES =
            VERSION_5_RULES + " &a < æ <<< Æ &d < đ <<< Đ < ð <<< Ð &h < ħ <<< Ħ &l < ŀ <<< Ŀ < ł <<< Ł &o < ø <<< Ø";

    static final IcuOrder VERSION_5_PRIMARY = new IcuOrder(compileRules(VERSION_5_RULES), Collator.PRIMARY);
    static final IcuOrder VERSION_4_PRIMARY = new IcuOrder(compileRules(VERSION_4_RULES), Collator.PRIMARY);

    /**
     * ICU's one- or two-byte primary weight of each ASCII character, left-aligned; 0 for an ignorable character. ASCII
     * has no contractions and its weights are not compressed, so concatenating them gives ICU's key.
     */
    private final char[] asciiWeights;

    /** A frozen ICU collator takes a lock on each call, so each thread has its own. */
    @SuppressWarnings("ThreadLocalUsage")
    private final ThreadLocal<Collator> collators;

    private final boolean isPrimary;

    private IcuOrder(Collator prototype, int strength) {
        checkIcuVersion();
        prototype.setStrength(strength);
        isPrimary = strength == Collator.PRIMARY;
        collators = ThreadLocal.withInitial(prototype.freeze()::cloneAsThawed);
        asciiWeights = isPrimary ? loadAsciiWeights() : PRIMARY.asciiWeights;
    }

    @Override
    public int compare(String left, String right) {
        int commonLength = Math.min(left.length(), right.length());
        for (int i = 0; i < commonLength; i++) {
            int leftWeight = getAsciiWeight(left.charAt(i));
            int rightWeight = getAsciiWeight(right.charAt(i));
            if (leftWeight == 0 || rightWeight == 0) {
                break;
            }
            if (leftWeight != rightWeight) {
                return leftWeight - rightWeight;
            }
        }
        return collators.get().compare(left, right);
    }

    @Override
    public byte[] createSortKey(String text) {
        return createLeadingSortKey(text, text.length());
    }

    @Override
    public byte[] createLeadingSortKey(String text, int minimumBytes) {
        int characterCount = Math.min(text.length(), minimumBytes);
        if (!isPrimary || (characterCount < text.length() && getAsciiWeight(text.charAt(characterCount)) == 0)) {
            return createIcuSortKey(text);
        }
        byte[] key = new byte[characterCount * 2];
        int size = 0;
        for (int i = 0; i < characterCount; i++) {
            int weight = getAsciiWeight(text.charAt(i));
            if (weight == 0) {
                return createIcuSortKey(text);
            }
            BIG_ENDIAN_CHAR.set(key, size, (char) weight);
            size += 1 + Integer.signum(weight & 0xFF);
        }
        return Arrays.copyOf(key, size);
    }

    /** A key of any strength starts with the primary weights. */
    @Override
    public byte[] createSortKeyPrefix(String prefix) {
        return (isPrimary ? this : PRIMARY).createSortKey(prefix);
    }

    byte[] createIcuSortKey(String text) {
        RawCollationKey key = collators.get().getRawCollationKey(text, null);
        return Arrays.copyOf(key.bytes, key.size - 1); // The last byte is a terminator.
    }

    /** A node with other keys would miss rows and accept duplicates, so it must not start. */
    private static void checkIcuVersion() {
        checkState(
                VersionInfo.ICU_VERSION.getMajor() == ICU_MAJOR_VERSION,
                "Tables at collation version 1 need ICU %s, but the class path has ICU %s",
                ICU_MAJOR_VERSION,
                VersionInfo.ICU_VERSION);
    }

    private int getAsciiWeight(char character) {
        return character < asciiWeights.length ? asciiWeights[character] : 0;
    }

    private static Collator compileRules(String rules) {
        try {
            return new RuleBasedCollator(rules);
        } catch (Exception e) {
            throw new IllegalArgumentException("invalid collation rules: " + rules, e);
        }
    }

    private char[] loadAsciiWeights() {
        char[] weights = new char[Ascii.MAX + 1];
        for (int character = 0; character < weights.length; character++) {
            byte[] key = createIcuSortKey(Character.toString(character));
            weights[character] =
                    key.length > 2 ? 0 : ByteBuffer.wrap(Arrays.copyOf(key, 2)).getChar();
        }
        return weights;
    }
}
