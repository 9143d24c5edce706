package ringwatch.pipeline.check.trail;
import ringwatch.store.*;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.HashCommon;
final class Exp {
  static final int MODE = Integer.getInteger("marks", 0);
  static long[] bits = new long[0]; static long[] bloom = new long[1]; static long P; static long asked, dead, revived, old;
  static void build(LargeLists g, long p) {
    if (MODE == 0) return;
    P = p; bits = new long[(int)(p/32+1)]; bloom = new long[(int)(p/128)];
    long t=System.nanoTime();
    for (int s=0;s<256;s++) g.visitAccounts(s,0,p,Integer.MAX_VALUE,4096,(in,out)->{ mark(in,out,Heading.FORWARD); mark(out,in,Heading.BACKWARD);});
    long f=0,b=0; for (long w: bits){f+=Long.bitCount(w&0x5555555555555555L); b+=Long.bitCount(w&0xaaaaaaaaaaaaaaaaL);}
    System.out.println("MARKS "+p+" fwd "+f+" back "+b+" s "+(System.nanoTime()-t)/1e9);
  }
  static void mark(LongArrayList legs, LongArrayList next, Heading h) {
    long[] a=legs.elements(), n=next.elements(); int from=0;
    for (int i=0;i<legs.size();i+=4){ long lo=h.least(a[i+1]), hi=h.most(a[i+1]), t=h.time(a[i+2]);
      while (from<next.size() && n[from+1]<lo-lo/4) from+=4;
      boolean on=false;
      for (int j=from;j<next.size() && !on && n[j+1]<=hi+hi/4;j+=4) on = n[j+1]>=lo && n[j+1]<=hi && h.time(n[j+2])>t && n[j]!=a[i];
      if(!on){ long bit=Ref.position(a[i+3])*2+h.ordinal(); bits[(int)(bit>>>6)]|=1L<<bit; }
    }
  }
  static int word(long key){ return (int)Math.unsignedMultiplyHigh(key*0x9E3779B97F4A7C15L,bloom.length);}
  static long mask(long key,int c,Heading h){ long x=HashCommon.murmurHash3(key+c*2+h.ordinal()); return 1L<<x|1L<<(x>>>6);}
  static void onLeg(long payer,long payee,long amount){ int c=Dominance.amountClass(amount)>>1; bloom[word(payer)]|=mask(payer,c,Heading.FORWARD); bloom[word(payee)]|=mask(payee,c,Heading.BACKWARD);}
  static boolean stops(Heading h,long account,long amount,long ref){
    if ((MODE>>h.ordinal()&1)==0) return false;
    asked++;
    long p=Ref.position(ref); if(p>P) return false; old++; long bit=p*2+h.ordinal();
    if((bits[(int)(bit>>>6)]>>>bit&1)==0) return false;
    long w=bloom[word(account)];
    for(int c=Dominance.amountClass(h.least(amount))>>1;c<=Dominance.amountClass(h.most(amount))>>1;c++) if((~w&mask(account,c,h))==0){revived++; return false;}
    dead++; return true;
  }
}
